# 1187. Loaded ages pass the memory bound

Status: fixed
Found by: measuring what bug 515 gave as its cost

**How it showed.** A node on `--memory 16MiB` took 90 loads with ages, each to all 4,096 shards. It peaked at 542 MiB, where 144 are promised. Without ages it had 73.

**Cause.** The list of loads was limited by its stored size alone. In memory a range is several times that, and several parts of the store hold their own copy of the list. That came to about 1.3 KiB a range, and not the 140 bytes that 515 reckoned.

**Fix.** A load with ages is invalid once the list would take half of the budget and 40 MiB. The error names `--memory`. That node then peaked at 61 and 76 MiB.

**Test.** `rules::a_small_budget_refuses_loads_before_their_list_outgrows_it`, and `promise/loaded-ages-pass-the-memory-bound`. The test of 515 now has the default budget, so that it still meets the limit of 16 MiB.

**Cost.** A smaller budget than the default takes fewer loads: about 40,000 ranges on 16 MiB, and 135,000 on 256.

**Not built.** Copies that share their ranges. By the sizes of its types, one full list still would not fit a small budget.

**What is left.** A list that a larger budget or an earlier release took is kept whole, since no age may be forgotten. It is bookkeeping, for which the manual asks for a larger budget.

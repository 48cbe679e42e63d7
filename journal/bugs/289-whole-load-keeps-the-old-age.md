# 289. A second `load` of a plain dump kept a renewed key's old age

Status: fixed
Found by: the tester of the clients

This is 278, which the tester of the operator's tools had found minutes before. That entry has its cause, its fix, its test and its cost.

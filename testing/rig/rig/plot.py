"""The report's plots, as SVG text."""

import io
from collections.abc import Mapping, Sequence

import matplotlib as mpl
from matplotlib.figure import Figure

Series = Mapping[str, Sequence[float]]


def _svg(figure: Figure) -> str:
    text = io.StringIO()
    with mpl.rc_context({"svg.fonttype": "none", "svg.hashsalt": "rig"}):
        figure.savefig(text, format="svg", metadata={"Date": None})
    return text.getvalue()


def timeline(seconds: list[int], rates: Series, waits: Series, faults: list[int]) -> str:
    """Draw rates above waits, and below them how many partitions have a fault."""
    figure = Figure(figsize=(8, 6), layout="constrained")
    above, middle, below = figure.subplots(3, sharex=True, height_ratios=(2, 3, 1))
    for axes, series in ((above, rates), (middle, waits)):
        for label, values in series.items():
            axes.plot(seconds, values, label=label, linewidth=1)
    middle.legend(loc="lower center", fontsize="small", ncols=len(waits))
    below.fill_between(seconds, faults, step="post", color="salmon")
    above.set(ylabel="saved commits a second", ylim=(0, None))
    middle.set(ylabel="p99 in that second, ms", yscale="log", ylim=(3, None))
    below.set(ylabel="partitions\nwith faults", xlabel="seconds", yscale="symlog", ylim=(0, None))
    for axes in (above, middle, below):
        axes.yaxis.set_major_formatter("{x:,.0f}")
    return _svg(figure)


def sizes(runs: Mapping[str, tuple[int, int]]) -> str:
    """Draw each run's rate for each node against its count of nodes."""
    figure = Figure(figsize=(8, 3.5), layout="constrained")
    axes = figure.subplots()
    for name, (nodes, rate) in runs.items():
        axes.plot(nodes, rate, "o", label=name)
    axes.set(xlabel="nodes", ylabel="commits a second on each node", xscale="log", ylim=(0, None))
    axes.margins(y=0.2)
    axes.legend(loc="best", fontsize="small")
    return _svg(figure)

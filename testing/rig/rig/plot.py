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


def timeline(
    seconds: list[int], rates: Series, waits: Series, faults: list[tuple[int, int]]
) -> str:
    """Draw rates above waits, and shade the faults."""
    figure = Figure(figsize=(8, 5), layout="constrained")
    above, below = figure.subplots(2, sharex=True)
    for axes, series in ((above, rates), (below, waits)):
        for label, values in series.items():
            axes.plot(seconds, values, label=label)
        for at, (start, end) in enumerate(faults):
            axes.axvspan(start, end, color="mistyrose", label=None if at else "faults")
        axes.legend(loc="best", fontsize="small")
    above.set(ylabel="saved commits a second", ylim=(0, None))
    below.set(ylabel="p99 in that second, ms", xlabel="seconds", yscale="log")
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

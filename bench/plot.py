"""A bar chart of each program's slowdown under each contender."""

import itertools
import math

from matplotlib.figure import Figure
from matplotlib.patches import Patch

from . import slowdown

SPILLWAY_COLOUR = "#0b6fb8"
OTHER_COLOURS = ("#8fc1e3", "#e0a458", "#9a9a9a", "#7fb685", "#c97b84", "#a593c2", "#5f5f5f")
TICKS = (1, 1.25, 1.5, 2, 3, 5, 10, 20)
GROUP_WIDTH = 0.84


def _draw_bar(axes, position, width, colour, program, contender):
    label = {"ha": "center", "va": "bottom", "rotation": 90, "fontsize": 7}
    failures = slowdown.failures(program["runs"].get(contender, []))
    if value := slowdown.of_program(program, contender):
        axes.bar(position, math.log(value), width, color=colour)
        axes.text(position, max(math.log(value), 0), f" {value:.2f} {failures}", **label)
    else:
        axes.text(position, 0, f" {failures}", color=colour, **label)


def draw(results, path):
    programs = results["programs"]
    names = slowdown.contenders(programs)
    others = itertools.cycle(OTHER_COLOURS)
    colours = {name: SPILLWAY_COLOUR if name == "spillway" else next(others) for name in names}
    figure = Figure(figsize=(max(6, len(programs) * (0.3 + 0.14 * len(names))), 4.2),
                    layout="constrained")
    axes = figure.subplots()
    width = GROUP_WIDTH / len(names)
    for group, program in enumerate(programs):
        for place, name in enumerate(names):
            position = group + (place - (len(names) - 1) / 2) * width
            _draw_bar(axes, position, width, colours[name], program, name)

    bottom, top = axes.get_ylim()
    axes.set_yticks([math.log(tick) for tick in TICKS], [f"{tick}×" for tick in TICKS])
    axes.set_ylim(min(bottom, 0), max(top * 1.15, math.log(2)))
    axes.set_xticks(range(len(programs)), [program["name"] for program in programs])
    axes.set_xlim(-0.5, len(programs) - 0.5)
    axes.axhline(0, color="black", linewidth=0.8)
    axes.spines[["top", "right"]].set_visible(False)
    axes.set_title(f"Slowdown with a peak of {results['settings']['overrun']}× the limit "
                   "(lower is better)", loc="left")
    axes.legend(handles=[Patch(color=colour, label=name) for name, colour in colours.items()],
                frameon=False, loc="upper left", bbox_to_anchor=(1, 1))
    figure.savefig(path, dpi=130)

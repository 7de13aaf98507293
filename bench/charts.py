"""Two kinds of chart, as SVG. Every axis starts at zero."""

from statistics import median

WIDTH = 720
INK, FAINT, GRID = "#1f2933", "#7b8794", "#e4e7eb"
COLOURS = "#c2570c", "#1d63b8"


def text(x, y, words, anchor="start", colour=INK, more=""):
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{colour}" {more}>{words}</text>'


def path(points, colour, more=""):
    corners = " ".join(f"{x:.0f},{y:.0f}" for x, y in points)
    return f'<polyline points="{corners}" fill="none" stroke="{colour}" {more}/>'


def dot(x, y, colour):
    return f'<circle cx="{x:.0f}" cy="{y:.0f}" r="3.5" fill="{colour}"/>'


def page(title, height, shapes):
    return "\n".join([
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {height}" width="{WIDTH}" height="{height}"'
        ' font-family="sans-serif" font-size="13">',
        f'<rect width="{WIDTH}" height="{height}" fill="white"/>',
        text(20, 28, title, more='font-size="15" font-weight="bold"'),
        *shapes,
        "</svg>\n",
    ])


def lines(title, servers, series, ceilings):
    """Each series against the number of servers, under dashed ceilings that are given for one server."""
    last = servers[-1]
    top = max(ceilings.values()) * last

    def at(count, value):
        return 60 + 470 * count / last, 340 - 280 * value / top

    shapes = [text(295, 382, "storage servers", "middle", FAINT)]
    shapes += [text(at(count, 0)[0], 360, f"{count:.0f}", "middle") for count in servers]
    for value in range(0, int(top) + 1, 200):
        shapes += [path([at(0, value), at(last, value)], GRID), text(52, at(0, value)[1] + 4, value, "end", FAINT)]
    labels = [(slope * last, name, FAINT) for name, slope in ceilings.items()]
    shapes += [path([at(0, 0), at(last, value)], FAINT, 'stroke-dasharray="4 4"') for value, *_ in labels]
    for (name, values), colour in zip(series.items(), COLOURS):
        points = list(map(at, servers, values))
        shapes += [path(points, colour, 'stroke-width="2.5"'), *(dot(*point, colour) for point in points)]
        labels.append((values[-1], f"{name}: {values[-1]:.0f}", colour))
    y = 0
    for value, name, colour in sorted(labels, reverse=True):
        y = max(y + 15, at(last, value)[1] + 4)
        shapes.append(text(542, y, name, colour=colour))
    return page(title, 400, shapes)


def bars(title, runs_by_name):
    """A bar for each median, and a dot for each run. The first stands out."""
    scale = 400 / max(map(max, runs_by_name.values()))
    shapes = []
    for row, (name, runs) in enumerate(runs_by_name.items()):
        y, middle = 62 + 28 * row, median(runs)
        shapes += [
            text(240, y + 4, name, "end"),
            path([(250, y), (250 + middle * scale, y)], "#c5ced8" if row else "#7fb0ea", 'stroke-width="18"'),
            *(dot(250 + run * scale, y, INK) for run in runs),
            text(260 + max(runs) * scale, y + 4, f"{middle:.1f}" if middle < 100 else f"{middle:.0f}"),
        ]
    return page(f"{title} (median, and each run)", 60 + 28 * len(runs_by_name), shapes)

"""Tables that read well in a terminal and paste into Markdown."""


def print_table(heading, rows):
    heading, *rows = [[str(cell) for cell in row] for row in (heading, *rows)]
    widths = [max(map(len, column)) for column in zip(heading, *rows)]
    print()
    for row in (heading, ["-" * width for width in widths], *rows):
        print("| " + " | ".join(cell.ljust(width) for cell, width in zip(row, widths)) + " |")

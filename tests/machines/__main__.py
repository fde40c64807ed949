"""The audit on separate machines. All but `check` and `table` run on each machine, as root.

A machine's DIRECTORY holds its records, and its last part names the host. Times are Unix times.
"""

import argparse
import sys
from pathlib import Path

from . import faults, serve, throughput, verdict
from .logbook import Logbook


def parse():
    parser = argparse.ArgumentParser(prog="python3 -m machines", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)

    def command(name, summary, directories=None, **required):
        each = commands.add_parser(name, help=summary)
        each.add_argument("directory", type=Path, nargs=directories)
        for option, kind in required.items():
            each.add_argument(f"--{option.replace('_', '-')}", type=kind, required=True)
        return each

    each = command("serve", "run and watch the agent",
                   rack=str, listen=str, secret_file=Path, disk=Path, lend=str)
    each.add_argument("--peers", nargs="+", required=True, metavar="ADDRESS:PORT")
    each.add_argument("--set", action="append", default=[], metavar="LINE",
                      help="for agent.toml, such as modelled=true or 'protection=\"4+2\"'")
    command("load", "run checked devices and programs", until=float, seed=str)
    command("disturb", "strike this machine at random", until=float, seed=str, mean_gap=float)
    command("strike", "strike it once", seconds=float).add_argument("fault", choices=faults.FAULTS)
    command("measure", "measure paging throughput", at=float, seconds=float, label=str)
    command("table", "sum up those measurements", "+")
    command("check", "hold the records against the promises", "+").add_argument(
        "--outside", type=Path, help="other faults: a JSON list of {fault, hosts, began, ended}")
    return parser.parse_args()


def main():
    options = parse()
    if options.command == "check":
        sys.exit(0 if verdict.check(options.directory, options.outside) else 1)
    if options.command == "table":
        return throughput.tabulate(options.directory)
    book = Logbook(options.directory)
    match options.command:
        case "serve":
            faults.heal(book, options.disk)
            serve.serve(book, options)
        case "load":
            from .load import load  # Here, so that a machine that only measures needs no libnbd.
            load(book, options)
        case "disturb":
            faults.disturb(book, options)
        case "strike":
            faults.strike(book, faults.FAULTS[options.fault], options.seconds)
        case "measure":
            throughput.measure(book, options)


if __name__ == "__main__":
    main()

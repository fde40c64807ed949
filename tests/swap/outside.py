"""What surrounds a guest that is a host of its own: donors, and a source of unwanted data.

All of it listens on fixed ports, so it belongs in a private network.
"""

import contextlib
import shlex
import socketserver
import threading

from harness.cluster import to_toml
from swap.guests import HERE, run_checks

FIRST_DONOR_PORT = 7470
AGENT_PORT = 7460
CABLE_PORTS = 7100
FLOOD_PORT = 7000
MEETING_PORT = 7001


class _Server(socketserver.ThreadingTCPServer):
    request_queue_size = 1024
    daemon_threads = True


@contextlib.contextmanager
def _serving(port, handle):
    with _Server(("127.0.0.1", port), lambda connection, *_: handle(connection)) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield
        finally:
            server.shutdown()


def flood_source():
    """Sends without end to whoever connects."""

    def flood(connection):
        with contextlib.suppress(ConnectionError):
            while True:
                connection.sendall(bytes(1 << 16))

    return _serving(FLOOD_PORT, flood)


def meeting_place():
    """Hangs up on a caller once a second has come."""
    barrier = threading.Barrier(2)
    return _serving(MEETING_PORT, lambda connection: barrier.wait())


class Donors:
    """Moves a cluster's hosts to 127.0.0.1, the only address that guests can reach."""

    def __init__(self, cluster):
        self.secret = (cluster.directory / "secret").read_text().strip()
        self.ports = [FIRST_DONOR_PORT + i for i in range(len(cluster.hosts))]
        for host, port in zip(cluster.hosts, self.ports):
            host.configure(listen=f"127.0.0.1:{port}")
            host.restart()

    def run_guest(self, script, commands, kernel, transport, number=1, other_guest=None, memory="384M",
                  **settings):
        """Boots a host that borrows from these donors, and from the guest with that other number.

        Two guests have a cable of their own: qemu's user network aborts if a full connection is reset.
        """
        peers = [f"10.0.2.2:{port}" for port in self.ports]
        address, cable, start = "10.0.2.15", None, f"{FLOOD_PORT=} {MEETING_PORT=}\njoin_network\n"
        if other_guest:
            peers.append(f"10.0.3.{other_guest}:{AGENT_PORT}")
            address, cable = f"10.0.3.{number}", (CABLE_PORTS + number, CABLE_PORTS + other_guest)
            start += f"join_cable {number}\n"
        config = to_toml({"host": f"guest{number}", "rack": f"guests-rack{number}",
                          "listen": f"{address}:{AGENT_PORT}", **settings})
        config += "\npeers = [" + ", ".join(f'{{ address = "{peer}" }}' for peer in peers) + "]"
        start += shlex.join(["start_host", self.secret, config]) + "\n"
        return run_checks("real_host.sh", (HERE / script).read_text() + start + commands, kernel, [transport],
                          cluster=None, ports=[], cable=cable, memory=memory, processors=2)

"""What the cluster tells this pod: the settings, the secret, the node's rack and its peers."""

import json
import os
import socket
import ssl
import urllib.request
from pathlib import Path

from .host import Failure

SETTINGS = Path("/config/settings/agent.toml")
SECRET = Path("/config/secret/secret")
ACCOUNT = Path("/var/run/secrets/kubernetes.io/serviceaccount")
RACK_LABEL = "spillway.rack"
ZONE_LABEL = "spillway.zone"
PORT = 7460
METRICS_PORT = 7461
API_PATIENCE_SECONDS = 30


def _address(ip, port):
    return f"[{ip}]:{port}" if ":" in ip else f"{ip}:{port}"


def _site(node):
    server = _address(os.environ["KUBERNETES_SERVICE_HOST"], os.environ["KUBERNETES_SERVICE_PORT"])
    request = urllib.request.Request(
        f"https://{server}/api/v1/nodes/{node}",
        headers={"Authorization": f"Bearer {(ACCOUNT / 'token').read_text()}"})
    trust = ssl.create_default_context(cafile=ACCOUNT / "ca.crt")
    try:
        with urllib.request.urlopen(request, context=trust, timeout=API_PATIENCE_SECONDS) as answer:
            labels = json.load(answer)["metadata"]["labels"]
    except OSError as error:
        raise Failure(f"cannot ask the API server for the labels of {node}: {error}") from error
    if not labels.get(RACK_LABEL):
        raise Failure(f"name the node's rack: kubectl label node {node} {RACK_LABEL}=RACK")
    return {key: labels[label] for key, label in (("rack", RACK_LABEL), ("zone", ZONE_LABEL))
            if labels.get(label)}


def settings():
    """The agent's settings, but for its peers and its secret file, in TOML."""
    node, ip = os.environ["NODE_NAME"], os.environ["NODE_IP"]
    own = {"host": node, **_site(node), "listen": _address(ip, PORT),
           "metrics": _address(ip, METRICS_PORT)}
    return "".join(f'{key} = "{value}"\n' for key, value in own.items()) + SETTINGS.read_text()


def secret():
    return SECRET.read_text()


def peers():
    """The addresses behind the headless service, which the node itself could not look up.

    Empty if DNS does not answer.
    """
    name = os.environ["PEER_SERVICE"]
    try:
        answers = socket.getaddrinfo(name, PORT, type=socket.SOCK_STREAM)
    except OSError as error:
        print(f"cannot look up {name}, so the peers stay as they are: {error}")
        return []
    return sorted({_address(answer[4][0], PORT) for answer in answers})

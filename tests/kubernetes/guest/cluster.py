"""Starts a one-node Kubernetes in the guest, and talks to it."""

import json
import re
import ssl
import subprocess
import time
import urllib.error
import urllib.request
from pathlib import Path

NODE = "node0"
NODE_IP = "10.0.0.1"
OTHER_IPS = ["10.0.0.2", "10.0.0.3", "10.0.0.4"]  # Of the agents that stand in for other nodes.
API_IP = "10.96.0.1"  # The service's own address, so that no kube-proxy is needed.
DNS_IP = "10.96.0.10"
TOKEN = "administrator"
STATE = Path("/etc/kubernetes")
KUBECONFIG = "/root/.kube/config"
KUBELET_CONFIG = STATE / "kubelet.json"
DNS_RECORDS = STATE / "hosts"
CONTAINERD_CONFIG = Path("/etc/containerd/config.toml")
PATIENCE_SECONDS = 300


class Refused(Exception):
    pass


def sh(command, stdin=None):
    return subprocess.run(command, shell=True, check=True, text=True, input=stdin,
                          stdout=subprocess.PIPE).stdout


def eventually(what, condition):
    """Returns the condition's first true value."""
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not (value := condition()):
        assert time.monotonic() < deadline, f"waited in vain until {what}"
        time.sleep(0.5)
    return value


def api(path, body=None, method=None, server=API_IP):
    """Far quicker than kubectl under emulation. None if the server has nothing to get."""
    kind = "strategic-merge-patch+json" if method == "PATCH" else "json"
    request = urllib.request.Request(
        f"https://{server}{path}", data=body and json.dumps(body).encode(), method=method,
        headers={"Authorization": f"Bearer {TOKEN}", "Content-Type": f"application/{kind}"})
    try:
        with urllib.request.urlopen(request, context=ssl._create_unverified_context()) as answer:
            return json.load(answer)
    except OSError as error:
        if body:
            raise Refused(error.read().decode() if isinstance(error, urllib.error.HTTPError) else error) from error
        return None


def summary():
    """The kubelet's figures, by which it evicts and autoscalers decide."""
    return eventually("the kubelet answers", lambda: api("/stats/summary", server=f"{NODE_IP}:10250"))


def start_service(name, arguments):
    _write(f"/etc/systemd/system/{name}.service",
           f"[Unit]\nAfter=containerd.service\n[Service]\nExecStart={name} {arguments}\nRestart=always\nRestartSec=3\n")
    sh(f"systemctl start {name}")


def configure_kubelet(**settings):
    _write(KUBELET_CONFIG, json.loads(KUBELET_CONFIG.read_text()) | settings)


def _write(path, content):
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    Path(path).write_text(content if isinstance(content, str) else json.dumps(content))


def _start_network():
    for ip in (NODE_IP, *OTHER_IPS, API_IP, DNS_IP):
        sh(f"ip address add {ip}/32 dev lo")
    _write(DNS_RECORDS, "")
    start_service("dnsmasq", f"--no-daemon --no-resolv --no-hosts --local=/#/ --bind-interfaces "
                             f"--listen-address={DNS_IP} --addn-hosts={DNS_RECORDS}")
    _write("/etc/resolv.conf", "")
    _write("/etc/cni/net.d/pods.conflist", {
        "cniVersion": "1.0.0", "name": "pods",
        "plugins": [{"type": "bridge", "ipam": {"type": "host-local", "subnet": "10.244.0.0/24"}}]})


def _start_control_plane():
    key, certificate = STATE / "key", STATE / "certificate"
    sh(f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=kubernetes "
       f"-addext subjectAltName=IP:{API_IP} -keyout {key} -out {certificate} 2>/dev/null")
    _write(STATE / "tokens", f"{TOKEN},admin,admin,system:masters\n")
    _write(KUBECONFIG, {
        "current-context": "it", "users": [{"name": "it", "user": {"token": TOKEN}}],
        "contexts": [{"name": "it", "context": {"cluster": "it", "user": "it"}}],
        "clusters": [{"name": "it", "cluster": {"server": f"https://{API_IP}",
                                                "certificate-authority": str(certificate)}}]})
    start_service("kube-apiserver", (
        f"--etcd-servers http://127.0.0.1:2379 --secure-port 443 --advertise-address {NODE_IP} "
        f"--service-cluster-ip-range 10.96.0.0/24 --allow-privileged --authorization-mode RBAC "
        f"--token-auth-file {STATE}/tokens --kubelet-preferred-address-types InternalIP "
        f"--tls-cert-file {certificate} --tls-private-key-file {key} --service-account-issuer it "
        f"--service-account-key-file {certificate} --service-account-signing-key-file {key} "
        "--enable-priority-and-fairness=false"))
    eventually("the API server is up", lambda: api("/api/v1/namespaces/default"))
    client = f"--kubeconfig {KUBECONFIG} --leader-elect=false --secure-port 0"
    start_service("kube-scheduler", client)
    start_service("kube-controller-manager", (
        f"{client} --root-ca-file {certificate} --service-account-private-key-file {key} "
        "--controllers daemonset,endpoint,nodelifecycle,serviceaccount,root-ca-cert-publisher "
        "--node-monitor-grace-period 10m"))


def _start_node(cgroup_driver):
    config = re.sub(r"[\w.]+/pause:[\d.]+", "localhost/puppets:latest", sh("containerd config default"))
    config = re.sub(r"\n *SystemdCgroup = .*", "", config).replace("/opt/cni/bin", "/usr/lib/cni").replace(
        "runc.options]", f"runc.options]\nSystemdCgroup = {json.dumps(cgroup_driver == 'systemd')}")
    _write(CONTAINERD_CONFIG, config)
    sh("systemctl restart containerd")
    _write(KUBELET_CONFIG, {
        "kind": "KubeletConfiguration", "apiVersion": "kubelet.config.k8s.io/v1beta1",
        "cgroupDriver": cgroup_driver, "clusterDNS": [DNS_IP], "clusterDomain": "cluster.local",
        "evictionPressureTransitionPeriod": "10s", "makeIPTablesUtilChains": False,
        "authorization": {"mode": "AlwaysAllow"},
        "authentication": {"anonymous": {"enabled": True}, "webhook": {"enabled": False}}})
    start_service("kubelet", f"--config {KUBELET_CONFIG} --kubeconfig {KUBECONFIG} --hostname-override {NODE} "
                             f"--node-ip {NODE_IP}")


def node_condition(kind):
    node = api(f"/api/v1/nodes/{NODE}") or {"status": {}}
    return any(each["type"] == kind and each["status"] == "True"
               for each in node["status"].get("conditions", []))


def start(cgroup_driver):
    # The kernel patches its own code when the first counter of faults or CPU quota comes, and when
    # the last goes, which can crash a busy guest (see tests/harness/vm_init.sh). These two stay.
    sh("count_faults >/dev/null; systemd-run --quiet --property CPUQuota=10% sleep infinity")
    _start_network()
    _start_control_plane()
    _start_node(cgroup_driver)
    eventually("the node is ready", lambda: node_condition("Ready"))
    eventually("pods can be made", lambda: api("/api/v1/namespaces/default/serviceaccounts/default"))

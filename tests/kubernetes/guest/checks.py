"""Usage: checks.py CGROUP_DRIVER [CHECK...]. Runs in the guest, as root."""

import json
import os
import re
import signal
import subprocess
import sys
import time
import tomllib
import traceback
import urllib.request
from pathlib import Path

import yaml

import cluster
from cluster import NODE, NODE_IP, OTHER_IPS, api, eventually, sh
from pods import MIB, Pod, container

DRIVER, *CHOSEN_CHECKS = sys.argv[1:]
ENABLED = {"spillway.enable": "true"}
KILLED = 128 + signal.SIGKILL
EVICTION_THRESHOLD = 100 * MIB  # The kubelet's default.
lasting = []  # Puppets with pages out, which must survive all that follows.


def status():
    return json.loads(sh("spillway status --json"))


def paged():
    """Gives a process of each container."""
    return {each["name"]: each["pid"] for each in status()["containers"]}


def resident_size(puppet):
    [size] = (each["limit_bytes"] for each in status()["containers"] if each["name"] == puppet.name)
    eventually("the kernel holds it", lambda: (puppet.cgroup / "memory.high").read_text() != "max\n")
    assert puppet.setting("memory.high") <= size
    return size


def swap_is_on():
    return len(Path("/proc/swaps").read_text().splitlines()) > 1


def restart_kubelet():
    sh("systemctl restart kubelet")
    Pod(f"after-kubelet-{time.time_ns()}").puppet().pod.delete()


def main_pid(service):
    return int(sh(f"systemctl show --value --property MainPID {service}"))


def all_are_intact():
    for puppet in lasting:
        puppet.do("check")


def installer():
    [pod] = api("/api/v1/namespaces/spillway/pods")["items"] or [None]
    return pod


def await_rollout():
    sh(f"kubectl -n spillway rollout status daemonset/spillway --timeout {cluster.PATIENCE_SECONDS}s")


def change_settings(text):
    patch = json.dumps({"data": {"agent.toml": text}})
    sh(f"kubectl -n spillway patch configmap spillway --patch '{patch}'")
    sh("kubectl -n spillway rollout restart daemonset/spillway")


def start_other_nodes():
    """Plain agents, which DNS names as it would the DaemonSet's other pods."""
    for ip in OTHER_IPS:
        folder = Path("/var/tmp", ip)
        folder.mkdir()
        (folder / "agent.toml").write_text(
            f'host = "{ip}"\nrack = "{ip}"\nlisten = "{ip}:7460"\nlend = "512M"\nsocket = "agent.sock"\n'
            'secret_file = "/etc/spillway/secret"\ndisk_directory = "."\n')
        sh(f"systemd-run --quiet --service-type notify spillway agent --config {folder}/agent.toml")
    [subset] = api("/api/v1/namespaces/spillway/endpoints/spillway")["subsets"]
    assert [address["ip"] for address in subset["addresses"]] == [NODE_IP]
    cluster.DNS_RECORDS.write_text(
        "".join(f"{ip} spillway.spillway.svc.cluster.local\n" for ip in (NODE_IP, *OTHER_IPS)))
    sh("systemctl kill --signal HUP dnsmasq")
    eventually("the agent knows its peers", lambda: status()["peers"] >= len(OTHER_IPS))


def confinement_of(puppet):
    spec = puppet.spec
    environment = [each for each in spec["process"]["env"] if not each.startswith("HOSTNAME=")]
    return {**spec["process"], "env": sorted(environment),
            "mounts": sorted((each["destination"], each["options"]) for each in spec["mounts"]),
            "linux": {key: value for key, value in spec["linux"].items()
                      if key not in ("cgroupsPath", "namespaces")},
            "namespaces": [each["type"] for each in spec["linux"]["namespaces"]],
            "limits": (puppet.process / "limits").read_text()}


def swap_waits_until_the_kubelet_allows_it():
    """Bug 827."""
    assert "failSwapOn: false" in sh("kubectl -n spillway logs daemonset/spillway --container install")
    assert "failSwapOn: false" in Pod("too-early", ENABLED).await_state("terminated")["message"]
    assert not swap_is_on() and status()["offer_bytes"] > 0
    restart_kubelet()
    settings = json.loads(cluster.KUBELET_CONFIG.read_text())
    cluster.KUBELET_CONFIG.write_text(json.dumps(settings | {"failSwapOn": False}))


def install():
    """The commands are the guide's."""
    earlier = Pod("earlier").puppet()
    sh("kubectl apply -f spillway.yaml")
    sh("openssl rand -hex 32 | kubectl -n spillway create secret generic spillway "
       "--from-file=secret=/dev/stdin")
    assert not installer(), "a node without the label got a pod"
    sh(f"kubectl label node {NODE} spillway.rack=r1")
    eventually("the node has a pod", installer)
    await_rollout()
    assert (status()["host"], status()["rack"]) == (NODE, "r1")
    start_other_nodes()
    swap_waits_until_the_kubelet_allows_it()
    print(sh(f"kubectl -n spillway exec {installer()['metadata']['name']} -- "
             "nsenter -t 1 -m spillway doctor"))

    earlier.do("grow 16", "check")
    later = Pod("later").puppet()
    before, after = confinement_of(earlier), confinement_of(later)
    assert before == after, [(key, before.get(key), after.get(key)) for key in {*before, *after}
                             if before.get(key) != after.get(key)]
    later.send("grow 320")
    assert later.pod.await_state("terminated")["exitCode"] == KILLED
    earlier.pod.delete()


def the_guides_pod_outgrows_its_resident_size():
    """The guide's example, with a puppet as its program and with sizes a sixteenth as large."""
    example = re.search(r"```yaml\n(apiVersion: v1\nkind: Pod.*?)```", Path("kubernetes.md").read_text(),
                        re.DOTALL)[1]
    example = yaml.safe_load(re.sub(r"(\d+)Gi", lambda size: f"{int(size[1]) * 64}Mi", example))
    [given] = example["spec"]["containers"]
    pod = Pod(example["metadata"]["name"], example["metadata"]["annotations"],
              [container(given["name"], resources=given["resources"])])
    puppet = pod.puppet(given["name"]).spill()
    assert (puppet.limit_seen(), resident_size(puppet)) == (384 * MIB, 256 * MIB)
    assert sh(f"kubectl exec {pod.name} -- /bin/busybox id -u") == "1000\n"
    lasting.append(puppet)

    names = f'namespace="default",pod="{pod.name}",container="{given["name"]}"'
    metrics = urllib.request.urlopen(f"http://{NODE_IP}:7461/metrics").read().decode()
    assert re.search(rf"^spillway_container_swapped_bytes{{.*,{names}}} [1-9]", metrics, re.MULTILINE)
    for command in ("spillway status", "spillway top", "kubectl -n spillway logs daemonset/spillway"):
        print(output := sh(command))
        assert puppet.name in output, f"`{command}` does not name the container"


def each_container_has_its_own_settings():
    """Protection and the place of pages are the host's."""
    pod = Pod("several", {**ENABLED, "spillway.total/main": "0.5Gi", "spillway.protection": "2",
                          "spillway.borrow-limit": "96Mi", "spillway.enable/shy": "false"},
              [container(securityContext={}), container("shy"), container("unlimited", limit=None)])
    puppet, *others = (pod.puppet(name) for name in ("main", "shy", "unlimited"))
    puppet.spill()
    assert (puppet.limit_seen(), resident_size(puppet)) == (512 * MIB, 256 * MIB)
    assert [name for name in paged() if pod.name in name] == [puppet.name]
    for other in others:
        other.do("grow 8")
    lasting.append(puppet)


def programs_that_burst_and_fork_finish():
    """These pass the limit as soon as they start, and their pod's cgroup has that same limit."""
    for hazard in ("one_large_populate", "fork_and_both_write"):
        pod = Pod(hazard.replace("_", "-"), ENABLED, [container(command=["/bin/hazards", hazard, "256"])])
        assert pod.await_state("terminated")["exitCode"] == 0, sh(f"kubectl logs {pod.name}")


def a_mistake_is_in_the_pods_status():
    ended = Pod("mistaken", {**ENABLED, "spillway.memroy": "1Gi"}).await_state("terminated")
    print(ended["reason"], ended["message"])
    assert "spillway.memroy" in ended["message"]


def a_kill_is_explained():
    pod = Pod("leaking", {**ENABLED, "spillway.total": "320Mi"},
              [container(terminationMessagePath="/tmp/last-words")], restart="Always")
    pod.puppet().send("grow 512")
    ended = eventually("it has restarted", lambda: pod.status("main")["restartCount"] == 1
                       and pod.status("main")["lastState"].get("terminated"))
    print(ended["reason"], ended["message"])
    assert ended["exitCode"] == KILLED and "its total is 320" in ended["message"]
    assert "its total is 320" in sh(f"kubectl logs --previous {pod.name}")
    pod.delete()


def available_to_a_kubelet():
    """Capacity less the working set. Version 1.20 cannot be asked: on cgroup v2 it sees none in use."""
    counts = dict(line.split() for line in Path("/sys/fs/cgroup/memory.stat").read_text().splitlines())
    working_set = int(counts["anon"]) + int(counts["file"]) - int(counts["inactive_file"])
    return os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") - working_set


def the_agent_offers_only_what_the_kubelet_can_spare():
    """Active page cache is where the two would disagree."""
    # The multi-generational LRU would not call a file active for being read.
    sh("echo n >/sys/kernel/mm/lru_gen/enabled; truncate --size 1G /var/tmp/cached")
    sh("cat /var/tmp/cached /var/tmp/cached /var/tmp/cached >/dev/null")

    def left_for_the_kubelet():
        time.sleep(1)  # The agent looks five times a second.
        available, offer = available_to_a_kubelet(), status()["offer_bytes"]
        print(f"a kubelet counts {available // MIB} MiB as available; the agent offers {offer // MIB} MiB")
        return available - offer

    assert left_for_the_kubelet() > EVICTION_THRESHOLD
    change_settings('lend = "64G"\n')
    await_rollout()
    assert left_for_the_kubelet() < EVICTION_THRESHOLD, "keep_active_cache made no difference"
    sh("rm /var/tmp/cached; echo y >/sys/kernel/mm/lru_gen/enabled")


def a_new_secret_reaches_the_agent():
    secrets = Path("/etc/spillway/secret").read_text() + sh("openssl rand -hex 32")
    patch = json.dumps({"stringData": {"secret": secrets}})
    sh("xargs -0 kubectl -n spillway patch secret spillway --patch", stdin=patch)
    eventually("the agent accepts both", lambda: len(status()["secrets"]) == 2)


def a_whole_class_is_paged():
    """Also with local loans, which must not take a container past its pod's limit."""
    for wanted in ("burstable", "guaranteed"):
        change_settings(f'attach_under = "kubernetes:{wanted}"\nlend_locally = "256M"\n')
        await_rollout()
        pods = {kind: Pod(f"{kind}-under-{wanted}", {}, [container(guaranteed=kind == "guaranteed")])
                for kind in ("burstable", "guaranteed")}
        pods["shy"] = Pod(f"shy-under-{wanted}", {"spillway.enable": "false"},
                          [container(guaranteed=wanted == "guaranteed")])
        pods["own"] = Pod(f"own-beside-{wanted}", {**ENABLED, "spillway.total": "512Mi"},
                          [container(guaranteed=wanted == "guaranteed")])
        puppets = {kind: pod.puppet() for kind, pod in pods.items()}
        eventually("it is paged", lambda: puppets[wanted].name in paged())
        puppets[wanted].spill()
        assert puppets["own"].spill().limit_seen() == 512 * MIB
        assert [name for name in paged() if f"under-{wanted}" in name] == [puppets[wanted].name]
        for pod in pods.values():
            pod.delete()
        eventually("it is paged no more", lambda: puppets[wanted].name not in paged())


def pages_survive_restarts_and_upgrades():
    before = {puppet.name: paged()[puppet.name] for puppet in lasting}
    agent, containerd = main_pid("spillway"), main_pid("containerd")
    sh("kubectl -n spillway rollout restart daemonset/spillway")
    await_rollout()
    assert main_pid("spillway") == agent, "a new pod with nothing new restarted the agent"

    sh("sed s/spillway:latest/spillway:next/ spillway.yaml | kubectl apply -f -")
    await_rollout()
    assert "+next" in os.readlink(f"/proc/{main_pid('spillway')}/exe")
    assert main_pid("containerd") == containerd, "the upgrade restarted containerd"
    all_are_intact()

    sh("systemctl restart containerd")
    assert swap_is_on()
    restart_kubelet()
    sh("systemctl daemon-reload")
    all_are_intact()
    assert before.items() <= paged().items()
    assert all(resident_size(puppet) <= 256 * MIB for puppet in lasting)
    Pod("after-upgrade", ENABLED).puppet().spill().pod.delete()


def a_bad_setting_leaves_the_agent_running():
    change_settings('lned = "1G"\n')

    def complaint():
        statuses = (installer() or {"status": {}})["status"].get("initContainerStatuses", [{}])
        return statuses[0].get("lastState", {}).get("terminated", {}).get("message", "")

    eventually("the installer names the mistake", lambda: "lned" in complaint())
    agent = main_pid("spillway")
    attempts = installer()["status"]["initContainerStatuses"][0]["restartCount"]
    eventually("the installer has run again",
               lambda: installer()["status"]["initContainerStatuses"][0]["restartCount"] > attempts)
    assert main_pid("spillway") == agent != 0, "the old agent was not left to run"
    change_settings('lend = "1G"\n')
    await_rollout()
    all_are_intact()


def pages_survive_removal():
    before = [paged()[puppet.name] for puppet in lasting]
    containerd = main_pid("containerd")
    sh(f"kubectl -n spillway exec {installer()['metadata']['name']} -- spillway-node uninstall")
    eventually("containerd has restarted", lambda: main_pid("containerd") not in (0, containerd))
    sh(f"kubectl label node {NODE} spillway.rack-")
    eventually("the installer's pod has gone", lambda: not installer())
    assert "spillway" not in json.dumps(tomllib.loads(cluster.CONTAINERD_CONFIG.read_text()))
    assert not Path("/opt/spillway").exists() and main_pid("spillway") == 0 and not swap_is_on()
    assert "hooks" not in Pod("after-removal", ENABLED).puppet().spec
    all_are_intact()
    for puppet in lasting:
        puppet.pod.delete()
    eventually("they have ended", lambda: not any(Path(f"/proc/{pid}").exists() for pid in before))


CHECKS = [the_guides_pod_outgrows_its_resident_size, each_container_has_its_own_settings,
          programs_that_burst_and_fork_finish, a_mistake_is_in_the_pods_status, a_kill_is_explained,
          the_agent_offers_only_what_the_kubelet_can_spare, a_new_secret_reaches_the_agent,
          a_whole_class_is_paged, pages_survive_restarts_and_upgrades,
          a_bad_setting_leaves_the_agent_running, pages_survive_removal]


def explain_failure():
    traceback.print_exc()
    for command in ("kubectl get pods --all-namespaces", "kubectl get events --all-namespaces | tail -20",
                    "tail /var/log/pods/spillway_*/*/*.log", "dmesg | tail -20",
                    *(f"journalctl --unit {unit} --lines 25 --output cat"
                      for unit in ("spillway", "containerd", "kubelet"))):
        subprocess.run(f"echo '--- {command}'; {command} | cut -c 1-400", shell=True)


def main():
    os.environ["HOME"] = "/root"
    start = time.monotonic()
    try:
        cluster.start(DRIVER)
        for check in (install, *([globals()[name] for name in CHOSEN_CHECKS] or CHECKS)):
            print(f"=== {check.__name__} (at {time.monotonic() - start:.0f} s)")
            check()
    except Exception:
        explain_failure()
        sys.exit(1)
    print(f"All passed in {time.monotonic() - start:.0f} s.")


main()

"""Usage: checks.py CGROUP_DRIVER [CHECK...]. Runs in the guest, as root."""

import json
import os
import re
import subprocess
import sys
import time
import traceback
import urllib.request
from pathlib import Path

import yaml

import cluster
from cluster import NODE, NODE_IP, OTHER_IPS, api, configure_kubelet, eventually, sh, summary
from pods import LIMIT, MIB, PODS, Pod, container, resources

DRIVER, *CHOSEN_CHECKS = sys.argv[1:]
ENABLED = {"spillway.enable": "true"}
USUAL = (LIMIT, 2 * LIMIT)  # The limit and the allowance of a container that names no size.
EVICTION_THRESHOLD = 100 * MIB  # The kubelet's default.
lasting = {}  # Puppets with pages out, which must survive all that follows, and their sizes.


def status():
    return json.loads(sh("spillway status --json"))


def paged():
    """Gives a process of each container."""
    return {each["name"]: each["pid"] for each in status()["containers"]}


def swap_is_on():
    return len(Path("/proc/swaps").read_text().splitlines()) > 1


def restart_kubelet():
    sh("systemctl restart kubelet")
    summary()


def main_pid(service):
    return int(sh(f"systemctl show --value --property MainPID {service}"))


def all_are_intact():
    for puppet, sizes in lasting.items():
        puppet.do("check")
        assert puppet.sizes() == sizes


def end_all_pods():
    lasting.clear()
    api(PODS, method="DELETE")
    eventually("they have gone", lambda: not api(PODS)["items"])


def await_oom_kill(pod):
    ended = pod.await_state("terminated")
    assert re.search(f"oom-kill:.*task_memcg=.*{ended['containerID'].removeprefix('containerd://')}", sh("dmesg"))
    assert ended["exitCode"] == 137, ended
    return ended["reason"]


def is_oom_killed_by(puppet, command):
    """With or without Spillway, systemd removes an empty cgroup before a slow containerd has read its events."""
    with subprocess.Popen(["choom", "-n", "-1000", "sleep", "inf"]) as lodger:
        (puppet.cgroup / "cgroup.procs").write_text(str(lodger.pid))
        puppet.send(command)
        try:
            return await_oom_kill(puppet.pod) == "OOMKilled"
        finally:
            lodger.kill()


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
            'secret_file = "/etc/spillway/secret"\ndisk_directory = "."\nmodelled = true\n')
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
    pod = Pod("too-early", ENABLED)
    assert "swap is off" in pod.await_refusal()
    assert not swap_is_on() and status()["offer_bytes"] > 0
    restart_kubelet()
    configure_kubelet(failSwapOn=False)
    pod.puppet().pod.delete()


def install():
    """The commands are the guide's."""
    earlier = Pod("earlier").puppet()
    runtime = main_pid("containerd"), cluster.CONTAINERD_CONFIG.read_text()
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
    sh(f"kubectl -n spillway exec {installer()['metadata']['name']} -- nsenter -t 1 -m spillway doctor >&2")
    assert (main_pid("containerd"), cluster.CONTAINERD_CONFIG.read_text()) == runtime

    later = Pod("later").puppet()
    assert confinement_of(earlier) == confinement_of(later)
    for outsider in (earlier, later):
        assert is_oom_killed_by(outsider, f"grow {LIMIT + 24}")
    assert Path("/sys/fs/cgroup/system.slice/memory.swap.max").read_text() == "0\n"


def swap_is_on_before_the_kubelet_starts():
    """The services start in one transaction, as at boot. The kubelet reads the swap's size only then."""
    end_all_pods()
    sh("systemctl stop kubelet containerd spillway-nri spillway-swap")
    assert not swap_is_on()
    pod = Pod("at-boot", ENABLED)
    sh("systemctl start kubelet containerd spillway")
    assert pod.puppet().sizes() == USUAL
    assert "allowance late" not in sh("journalctl --unit spillway-nri --invocation 0")
    eventually("the node reports its swap",
               lambda: api(f"/api/v1/nodes/{NODE}")["status"]["nodeInfo"].get("swap", {}).get("capacity"))
    pod.delete()


def the_guides_pod_outgrows_its_resident_size():
    """The guide's example, with a puppet as its program, and 24 MiB for each of its GiB."""
    example = re.search(r"```yaml\n(apiVersion: v1\nkind: Pod.*?)```", Path("kubernetes.md").read_text(),
                        re.DOTALL)[1]
    example = yaml.safe_load(re.sub(r"(\d+)Gi", lambda size: f"{int(size[1]) * 24}Mi", example))
    [given] = example["spec"]["containers"]
    pod = Pod(example["metadata"]["name"], example["metadata"]["annotations"],
              [container(given["name"], resources=given["resources"])])
    puppet = pod.puppet(given["name"]).spill()
    assert (puppet.limit_seen(), puppet.sizes()) == (144, (144, 96))
    assert sh(f"kubectl exec {pod.name} -- /bin/busybox id -u") == "1000\n"
    lasting[puppet] = puppet.sizes()

    metrics = urllib.request.urlopen(f"http://{NODE_IP}:7461/metrics").read().decode()
    assert re.search(r"^spillway_container_swapped_bytes{.*} [1-9]", metrics, re.MULTILINE)
    assert 'pod="' not in metrics and puppet.name not in metrics, "strangers can read the pod's name"
    for command in ("spillway status", "spillway top", "kubectl -n spillway logs daemonset/spillway"):
        print(output := sh(command))
        assert puppet.name in output, f"`{command}` does not name the container"


def each_container_has_its_own_settings():
    pod = Pod("several", {**ENABLED, "spillway.total/main": "0.125Gi", "spillway.protection": "2",
                          "spillway.enable/shy": "false"},
              [container(securityContext={}), container("shy"), container("unlimited", limit=None)])
    puppet, *others = (pod.puppet(name) for name in ("main", "shy", "unlimited"))
    assert (puppet.spill().limit_seen(), puppet.sizes()) == (128, (LIMIT, 136))
    assert [name for name in paged() if pod.name in name] == [puppet.name]
    for other in others:
        other.do("grow 8")
        assert (other.cgroup / "memory.swap.max").read_text() == "0\n"
    lasting[puppet] = puppet.sizes()


def programs_that_burst_and_fork_finish():
    """These pass the limit as soon as they start, and their pod's cgroup has that same limit."""
    for hazard in ("one_large_populate", "fork_and_both_write"):
        pod = Pod(hazard.replace("_", "-"), {**ENABLED, "spillway.total": f"{3 * LIMIT}Mi"},
                  [container(command=["/bin/hazards", hazard, str(LIMIT)])])
        assert pod.await_state("terminated")["exitCode"] == 0, sh(f"kubectl logs {pod.name}")


def a_mistake_is_in_the_pods_status():
    for pod in (Pod("misspelt", {**ENABLED, "spillway.memroy": "1Gi"}),
                Pod("ineffective", {**ENABLED, "spillway.borrow-limit": "1Mi"})):
        print(reason := pod.await_refusal())
        assert "the annotation spillway." in reason
        pod.delete()


def a_leak_is_an_oom_kill():
    for pod in (Pod("leaks-past-total", {**ENABLED, "spillway.total": "112Mi"}),
                Pod("leaks-past-limit", {**ENABLED, "spillway.memory": "80Mi"})):
        assert is_oom_killed_by(pod.puppet(), "grow 512")


def a_guaranteed_pod_is_resized_and_measured_as_any_other():
    pod = Pod("resized", ENABLED, [container(guaranteed=True)])
    puppet = pod.puppet().spill()
    assert (pod.whole_status()["qosClass"], puppet.limit_seen(), puppet.sizes()) == ("Guaranteed", LIMIT, USUAL)

    def figures():
        [main] = next((each["containers"] for each in summary()["pods"] if each["podRef"]["name"] == pod.name),
                      None) or [{}]
        return main.get("swap", {}).get("swapUsageBytes", 0) >= 20 * MIB and main["memory"]

    memory = eventually("the kubelet counts its swap", figures)
    assert memory["workingSetBytes"] + memory["availableBytes"] == LIMIT * MIB

    pod.resize(resources(32, guaranteed=True))
    eventually("the kubelet declines a limit below what is in use",
               lambda: "below current usage" in json.dumps(pod.whole_status()["conditions"]))
    puppet.do("write", "check")
    for limit in (256, 192):
        pod.resize(resources(limit, guaranteed=True))
        eventually("it is resized", lambda: puppet.sizes() == (limit, 2 * limit))
        puppet.do("write", "check")
    puppet.do("grow 96", "check")
    assert int(puppet.ask("out")) >= 20 * MIB and pod.status()["restartCount"] == 0
    pod.delete()


def a_volume_in_memory_may_fill_the_limit():
    """The kubelet mounts these with noswap. So each pod must end as it would without annotations."""

    def writer(name, annotations, mib):
        command = f"/bin/busybox grep noswap /proc/mounts && /bin/busybox dd if=/dev/zero of=/scratch/f bs=1M count={mib}"
        return Pod(name, annotations, [container(command=["/bin/busybox", "sh", "-c", command],
                                                 volumeMounts=[{"name": "scratch", "mountPath": "/scratch"}])],
                   volumes=[{"name": "scratch", "emptyDir": {"medium": "Memory"}}])

    for name, annotations in (("plain", {}), ("usual", ENABLED), ("resident", {**ENABLED, "spillway.memory": "64Mi"})):
        fitting, outgrowing = writer(f"fits-{name}", annotations, 77), writer(f"outgrows-{name}", annotations, 120)
        assert fitting.await_state("terminated")["exitCode"] == 0
        await_oom_kill(outgrowing)


def only_allowed_namespaces_may_opt_in():
    def is_accepted(annotations):
        try:
            return api(f"{PODS}?dryRun=All", {"metadata": {"name": "trial", "annotations": annotations},
                                              "spec": {"containers": [container()]}})
        except cluster.Refused as refusal:
            assert "spillway.allowed" in str(refusal), refusal
            return False

    sh("kubectl apply -f admission-policy.yaml")
    eventually("the policy is in force", lambda: not is_accepted(ENABLED))
    assert is_accepted({}) and is_accepted({"spillway.enable": "false"})
    for puppet in lasting:
        api(f"{PODS}/{puppet.pod.name}", {"metadata": {"labels": {"still": "editable"}}}, "PATCH")
    sh("kubectl label namespace default spillway.allowed=true")
    eventually("the namespace is allowed", lambda: is_accepted(ENABLED))


def the_agent_offers_only_what_the_kubelet_can_spare():
    """Active page cache is where the two would disagree."""
    sh("truncate --size 1G /var/tmp/cached; cat /var/tmp/cached /var/tmp/cached /var/tmp/cached >/dev/null")

    def left_for_the_kubelet():
        time.sleep(20)  # The kubelet's figures are up to 15 s old.
        available, offer = summary()["node"]["memory"]["availableBytes"], status()["offer_bytes"]
        print(f"the kubelet counts {available // MIB} MiB as available; the agent offers {offer // MIB} MiB")
        return available - offer

    assert left_for_the_kubelet() > EVICTION_THRESHOLD
    change_settings('lend = "64G"\n')
    await_rollout()
    assert left_for_the_kubelet() < EVICTION_THRESHOLD, "keep_active_cache made no difference"
    sh("rm /var/tmp/cached")


def a_new_secret_reaches_the_agent():
    secrets = Path("/etc/spillway/secret").read_text() + sh("openssl rand -hex 32")
    patch = json.dumps({"stringData": {"secret": secrets}})
    sh("xargs -0 kubectl -n spillway patch secret spillway --patch", stdin=patch)
    eventually("the agent accepts both", lambda: len(status()["secrets"]) == 2)


def a_whole_class_is_paged():
    for wanted in ("burstable", "guaranteed"):
        change_settings(f'attach_under = "kubernetes:{wanted}"\n')
        await_rollout()
        pods = {kind: Pod(f"{kind}-under-{wanted}", {}, [container(guaranteed=kind == "guaranteed")])
                for kind in ("burstable", "guaranteed")}
        pods["shy"] = Pod(f"shy-under-{wanted}", {"spillway.enable": "false"},
                          [container(guaranteed=wanted == "guaranteed")])
        puppets = {kind: pod.puppet() for kind, pod in pods.items()}
        puppets[wanted].spill()
        assert [kind for kind, puppet in puppets.items() if puppet.sizes() != (LIMIT, 0)] == [wanted]
        assert [name for name in paged() if f"under-{wanted}" in name] == [puppets[wanted].name]
        for pod in pods.values():
            pod.delete()
        eventually("it is paged no more", lambda: puppets[wanted].name not in paged())
    change_settings('lend = "1G"\n')
    await_rollout()


def pods_run_on_without_the_agent_and_the_plugin():
    sh("systemctl stop spillway")
    alone = Pod("without-agent", ENABLED).puppet().spill()
    alone.do("check")
    sh("systemctl stop spillway-nri")
    early = Pod("without-plugin", ENABLED).puppet()
    assert early.sizes() == (LIMIT, 0)
    sh("systemctl start spillway")
    eventually("it has its allowance", lambda: early.sizes() == USUAL)
    eventually("the agent has their names", lambda: {alone.name, early.name} <= paged().keys())
    early.spill().pod.delete()
    alone.pod.delete()


def roll_out(tag):
    sh(f"sed s/spillway:latest/spillway:{tag}/ spillway.yaml | kubectl apply -f -")
    await_rollout()


def pages_survive_restarts_and_upgrades():
    before = {puppet.name: paged()[puppet.name] for puppet in lasting}
    agent, containerd = main_pid("spillway"), main_pid("containerd")
    sh("kubectl -n spillway rollout restart daemonset/spillway")
    await_rollout()
    assert main_pid("spillway") == agent, "a new pod with nothing new restarted the agent"

    roll_out("next")
    for service in ("spillway", "spillway-nri"):
        assert "+next" in os.readlink(f"/proc/{main_pid(service)}/exe")
    assert main_pid("containerd") == containerd, "the upgrade restarted containerd"

    sh("systemctl restart containerd")
    restart_kubelet()
    sh("systemctl daemon-reload")
    all_are_intact()
    assert before.items() <= paged().items()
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


def a_paged_pod_is_evicted_and_its_pages_are_freed():
    end_all_pods()
    pod = Pod("evicted", ENABLED).puppet().spill().pod
    configure_kubelet(evictionHard={"memory.available": "99%"})
    restart_kubelet()
    eventually("it is evicted", lambda: pod.whole_status().get("reason") == "Evicted")
    configure_kubelet(evictionHard=None)
    restart_kubelet()
    eventually("donors hold nothing", lambda: sum(each["remote_bytes"] for each in status()["borrowers"]) < MIB)
    eventually("the node takes pods", lambda: not api(f"/api/v1/nodes/{NODE}")["spec"].get("taints"))


def removal_changes_no_limit():
    end_all_pods()
    puppet = Pod("outlasting", ENABLED).puppet().spill()
    uninstall = f"kubectl -n spillway exec {installer()['metadata']['name']} -- spillway-node uninstall"
    assert subprocess.run(uninstall, shell=True).returncode != 0, "its pages do not fit its limit"
    assert swap_is_on() and main_pid("spillway") != 0 and puppet.sizes() == USUAL
    puppet.pod.resize(resources(256))
    eventually("it is resized", lambda: puppet.sizes()[0] == 256)
    sh(uninstall)
    sh(f"kubectl label node {NODE} spillway.rack-")
    eventually("the installer's pod has gone", lambda: not installer())
    assert not Path("/opt/spillway").exists() and not swap_is_on()
    assert main_pid("spillway") == main_pid("spillway-nri") == 0
    assert Path("/sys/fs/cgroup/system.slice/memory.swap.max").read_text() == "max\n"
    assert (puppet.sizes()[0], (puppet.cgroup / "memory.high").read_text()) == (256, "max\n")
    puppet.do("check")
    assert Pod("after-removal", ENABLED).puppet().sizes() == (LIMIT, 0)


def the_release_is_upgraded_under_paged_pods():
    """It has edited containerd's configuration, and raised the limits of its pods."""
    end_all_pods()
    sh("sed s/spillway:latest/spillway:released/ spillway.yaml | kubectl apply -f -")
    sh(f"kubectl label node {NODE} spillway.rack=r1")
    eventually("the node has a pod", installer)
    await_rollout()
    eventually("the agent knows its peers", lambda: status()["peers"] >= len(OTHER_IPS))
    pods = {Pod("old-usual", ENABLED): LIMIT,
            Pod("old-resident", {**ENABLED, "spillway.memory": f"{LIMIT}Mi"}, [container(limit=160)]): 160}
    limits = {pod.puppet().spill(): limit for pod, limit in pods.items()}
    containerd = main_pid("containerd")
    roll_out("latest")
    for puppet, limit in limits.items():
        eventually("it has its own limit", lambda: puppet.sizes()[0] == limit)
        sh("systemctl daemon-reload")
        puppet.do("check")
        assert puppet.name in paged() and int(puppet.ask("out")) >= 20 * MIB
    assert Pod("after-release", ENABLED).puppet().spill().sizes() == USUAL
    assert main_pid("containerd") == containerd
    assert Path("/sys/fs/cgroup/system.slice/memory.swap.max").read_text() == "0\n"


CHECKS = [swap_is_on_before_the_kubelet_starts, the_guides_pod_outgrows_its_resident_size,
          each_container_has_its_own_settings, programs_that_burst_and_fork_finish, a_mistake_is_in_the_pods_status,
          a_leak_is_an_oom_kill, a_guaranteed_pod_is_resized_and_measured_as_any_other,
          a_volume_in_memory_may_fill_the_limit, only_allowed_namespaces_may_opt_in,
          pods_run_on_without_the_agent_and_the_plugin, the_agent_offers_only_what_the_kubelet_can_spare,
          a_new_secret_reaches_the_agent, a_whole_class_is_paged, pages_survive_restarts_and_upgrades,
          a_bad_setting_leaves_the_agent_running, a_paged_pod_is_evicted_and_its_pages_are_freed,
          removal_changes_no_limit, the_release_is_upgraded_under_paged_pods]


def explain_failure():
    traceback.print_exc()
    for command in ("kubectl get pods --all-namespaces", "kubectl get events --all-namespaces | tail -20",
                    "tail /var/log/pods/spillway_*/*/*.log", "dmesg | tail -20",
                    *(f"journalctl --unit {unit} --lines 25 --output cat"
                      for unit in ("spillway", "spillway-nri", "spillway-swap", "containerd", "kubelet"))):
        subprocess.run(f"echo '--- {command}'; {command} | cut -c 1-400", shell=True)


def passes(check):
    print(f"=== {check.__name__} (at {time.clock_gettime(time.CLOCK_BOOTTIME):.0f} s)")
    try:
        check()
    except Exception:
        explain_failure()
        return False
    return True


def start_the_cluster():
    cluster.start(DRIVER)


def main():
    """A run is long, so it goes on after a failed check."""
    os.environ["HOME"] = "/root"
    if not (passes(start_the_cluster) and passes(install)):
        sys.exit(1)
    failed = [check.__name__ for check in [globals()[name] for name in CHOSEN_CHECKS] or CHECKS if not passes(check)]
    sys.exit(f"FAILED: {', '.join(failed)}" if failed else print("All passed."))


main()

"""Has containerd pass pods' annotations on to their containers, and call Spillway's hook.

The main configuration file is edited, because a file that containerd 1.6 imports replaces the whole
section of the CRI plugin instead of adding to it.
"""

import json

import tomlkit

from . import host
from .agent import PROGRAM

CONFIG = "/etc/containerd/config.toml"
OUR_BASE_SPEC = "/etc/containerd/spillway-base-spec.json"
RESTART_OWED = "/run/spillway-containerd-restart-owed"  # In case this pod dies half-way.
PLUGIN_BY_CONFIG_VERSION = {2: "io.containerd.grpc.v1.cri", 3: "io.containerd.cri.v1.runtime"}
# containerd matches these as paths, so the first does not cover "spillway.memory/CONTAINER".
ANNOTATION_PATTERNS = ["spillway.*", "spillway.*/*"]
# Every container on the node calls this, so it must not fail for want of the program.
HOOK = {"path": "/bin/sh", "args": ["sh", "-c", f"[ ! -x {PROGRAM} ] || exec {PROGRAM} hook"]}


def _default_runtime(config):
    """Its table, which is added if the file leaves it to containerd's defaults."""
    plugin = PLUGIN_BY_CONFIG_VERSION.get(config.get("version"))
    if not plugin:
        raise host.Failure(f"{CONFIG} must have `version = 2` or `version = 3`")
    table = config
    for key in ("plugins", plugin, "containerd"):
        table = table.setdefault(key, {})
    name = table.get("default_runtime_name", "runc")
    runtimes = table.setdefault("runtimes", {})
    if name not in runtimes:
        runtimes[name] = {"runtime_type": "io.containerd.runc.v2"}
    return runtimes[name]


def with_spillway(text):
    """Returns the configuration as it should be, and the path of the base specification."""
    config = tomlkit.parse(text)
    runtime = _default_runtime(config)
    passed = list(runtime.get("pod_annotations", []))
    if missing := [pattern for pattern in ANNOTATION_PATTERNS if pattern not in passed]:
        runtime["pod_annotations"] = passed + missing
    if not runtime.get("base_runtime_spec"):
        runtime["base_runtime_spec"] = OUR_BASE_SPEC
    return tomlkit.dumps(config), str(runtime["base_runtime_spec"])


def without_spillway(text):
    """Returns the configuration as it was, and the path of any base specification that it has."""
    config = tomlkit.parse(text)
    runtime = _default_runtime(config)
    if "pod_annotations" in runtime:
        runtime["pod_annotations"] = [pattern for pattern in runtime["pod_annotations"]
                                      if pattern not in ANNOTATION_PATTERNS]
    if runtime.get("base_runtime_spec") == OUR_BASE_SPEC:
        del runtime["base_runtime_spec"]
    return tomlkit.dumps(config), str(runtime.get("base_runtime_spec", ""))


def _default_spec():
    """What containerd starts from when it is given no base specification."""
    spec = json.loads(host.run("ctr", "oci", "spec"))
    # It drops these itself only in that case. They would allow a container 1024 open files.
    spec["process"].pop("rlimits", None)
    return spec


def _write(name, text):
    if host.read(name) != text:
        host.write(RESTART_OWED, "")
        host.write(name, text)


def _write_spec(name, spec, with_hook):
    hooks = spec.setdefault("hooks", {}).setdefault("createRuntime", [])
    if (HOOK in hooks) != with_hook:
        (hooks.append if with_hook else hooks.remove)(HOOK)
        _write(name, json.dumps(spec, indent=2) + "\n")


def _restart_if_owed():
    """Containers run on through this, since their shims do."""
    if host.path(RESTART_OWED).exists():
        host.restart("containerd")
        host.remove(RESTART_OWED)


def _check_in_effect(base_spec):
    in_effect = _default_runtime(tomlkit.parse(host.run("containerd", "config", "dump")))
    if in_effect.get("base_runtime_spec") != base_spec:
        raise host.Failure(f"a file that {CONFIG} imports overrides its runtimes; merge the two")


def install():
    original = host.read(CONFIG) or "version = 2\n"
    config, base_spec = with_spillway(original)
    spec = host.read(base_spec)
    _write_spec(base_spec, json.loads(spec) if spec else _default_spec(), with_hook=True)
    _write(CONFIG, config)
    try:
        _check_in_effect(base_spec)
        _restart_if_owed()
    except host.Failure:
        host.write(CONFIG, original)
        host.run("systemctl", "start", "containerd")
        raise


def uninstall():
    config, base_spec = without_spillway(host.read(CONFIG))
    if base_spec:
        _write_spec(base_spec, json.loads(host.read(base_spec)), with_hook=False)
    _write(CONFIG, config)
    host.remove(OUR_BASE_SPEC, RESTART_OWED)
    # A little later, since a restart would cut off the `kubectl exec` that runs this.
    host.run("systemd-run", "--on-active=5", "--timer-property=AccuracySec=1",
             "systemctl", "restart", "containerd")

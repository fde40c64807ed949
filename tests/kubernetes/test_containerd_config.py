"""The DaemonSet's edit of containerd's configuration, on layouts that the guest does not have."""

import importlib
import tomllib

import pytest

from harness import ROOT

CRI = 'plugins."io.containerd.grpc.v1.cri"'
PATTERNS = ["spillway.*", "spillway.*/*"]
CUSTOM = f"""\
version = 2
[{CRI}.containerd]
  default_runtime_name = "crun"  # Ours.
[plugins.other]
[{CRI}.containerd.runtimes.crun]
  runtime_type = "io.containerd.runc.v2"
  base_runtime_spec = "/etc/base.json"
  pod_annotations = ["theirs"]
  [{CRI}.containerd.runtimes.crun.options]
    SystemdCgroup = true
"""


@pytest.fixture
def containerd(monkeypatch):
    monkeypatch.syspath_prepend(ROOT / "deploy/kubernetes")
    return importlib.import_module("node.containerd")


@pytest.mark.parametrize("text, plugin", [
    ("version = 2\n", "io.containerd.grpc.v1.cri"),
    (f'version = 2\n[plugins]\n[{CRI}]\n[{CRI}.cni]\nbin_dir = "/"\n[plugins.other]\n',
     "io.containerd.grpc.v1.cri"),
    ("version = 3\n", "io.containerd.cri.v1.runtime")])
def test_a_runtime_that_was_left_to_the_defaults_is_spelt_out(containerd, text, plugin):
    edited, base_spec = containerd.with_spillway(text)
    assert tomllib.loads(edited)["plugins"][plugin]["containerd"]["runtimes"] == {"runc": {
        "runtime_type": "io.containerd.runc.v2", "pod_annotations": PATTERNS,
        "base_runtime_spec": base_spec}}
    assert containerd.with_spillway(edited) == (edited, base_spec)
    assert "spillway" not in containerd.without_spillway(edited)[0]


def test_the_operators_own_settings_and_comments_stay(containerd):
    edited, base_spec = containerd.with_spillway(CUSTOM)
    assert edited == CUSTOM.replace('"theirs"', '"theirs", "spillway.*", "spillway.*/*"')
    assert containerd.without_spillway(edited) == (CUSTOM, base_spec) == (CUSTOM, "/etc/base.json")


def test_an_unknown_format_is_refused(containerd):
    with pytest.raises(containerd.host.Failure, match="version = 2"):
        containerd.with_spillway("[plugins.cri]\n")

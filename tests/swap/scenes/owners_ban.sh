# shellcheck shell=dash disable=SC2016,SC2154
# Bug 851. An owner writes the zero that the fence has written. Nothing else may be taken for such a ban.
mkdir "$top/vault" "$top/reloaded" "$top/plain"
start_lone_host
await 'grep -q -x 0 "$top/vault/memory.swap.max"'
for _ in 1 2 3; do
  echo max >"$top/reloaded/memory.swap.max"
  await 'grep -q -x 0 "$top/reloaded/memory.swap.max"'
done
echo 0 >"$top/vault/memory.swap.max"
for _ in 1 2; do
  spillway swap off
  grep -q -x 0 "$top/vault/memory.swap.max" || fail "the ban has been lifted"
  ! grep -v -x max "$top/reloaded/memory.swap.max" "$top/plain/memory.swap.max" || fail "those stay closed"
  spillway run --memory 16M -- true
done

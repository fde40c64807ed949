# shellcheck shell=bash
# Follows under_systemd.sh.

# Some versions of systemd-run refuse such words, and others expand them. So none may get to see them.
arguments_arrive_unchanged() {
  start_host
  cat >/root/session <<'END'
set -eu
words=($'caf\351' '${HOME}' '$HOME' '$$' '%n' '' ';' '--' $'two\nlines' '\x41')
mount --bind /bin/false /usr/bin/systemd-run
cmp <(printf '%s\0' "${words[@]}") <(spillway run --memory 32M -- printf '%s\0' "${words[@]}")
cmp <(env --unset _) <(spillway run --memory 32M -- env --unset _)
test "$(printf '%s\n' 'grow 48' check | spillway run --memory 32M -- puppet | xargs)" = 'ok ok'
END
  systemd-run --quiet --scope --slice user.slice bash /root/session
  eventually no_scope_is_left
}

no_scope_is_left() { [ -z "$(systemctl list-units --all --no-legend 'spillway-run-*')" ]; }

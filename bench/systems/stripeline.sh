# Stripeline, with default settings. STRIPELINE names the binary; CODE may name a code (16+2).
# With RACKS=R, server I is in failure domain I mod R. MOUNT_FLAGS and STORE_FLAGS go to every mount and daemon.
# After `rig kill I`, `rig call start_server I` brings a server back; `rig call start_meta` likewise.
stripeline=$(readlink -m "${STRIPELINE:-target/release/stripeline}")
export STRIPELINE_KEY=$DIR/key
export STRIPELINE_ANCHOR_DIR=$DIR/anchors
export STRIPELINE_META=$(meta_addr 0):7400,$(server_addr 0):7400,$(server_addr 1):7400

daemon() { "$@" </dev/null >>"$DIR/log" 2>&1 3>&- & }
start_meta() {
    daemon in_meta 0 "$stripeline" meta --dir "$(meta_dir 0)" --listen "$(meta_addr 0):7400" ${STORE_FLAGS:-}
}
start_server() {
    daemon in_server "$1" "$stripeline" store --dir "$(server_dir "$1")" --listen "$(server_addr "$1"):7400" \
        ${RACKS:+--domain "rack$(($1 % RACKS))"} ${STORE_FLAGS:-}
}
admin() { in_client 0 "$stripeline" "$@"; }
healthy() { admin status --json | python3 -c 'import json, sys; sys.exit(json.load(sys.stdin)["health"] != "ok")'; }

up() {
    "$stripeline" keygen "$STRIPELINE_KEY"
    add_meta 0
    start_meta
    each "$SERVERS" start_server
    admin format --servers "$SERVERS" ${CODE:+--code "$CODE"}
    retry 60 healthy
}

metrics_addr() { echo "$(client_addr "$1"):$((9000 + $1))"; }
metrics() { in_client 0 curl -sf --noproxy '*' "http://$(metrics_addr "$1")/metrics"; }
mount_client() { STRIPELINE_HTTP=$(metrics_addr "$1") daemon in_client "$1" "$stripeline" mount "$2" ${MOUNT_FLAGS:-}; }

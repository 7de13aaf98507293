# Sourced by a gluster-* plug-in, which sets LAYOUT and OPTIONS.
# Packages: glusterfs-server glusterfs-client. There is no metadata daemon.
# Sharding miscounts the size of a file that several clients extend: use ckpt --presize.
# Even then it sometimes returns wrong bytes at shard boundaries.
OPTIONS+=(
    features.shard on
    features.shard-block-size "${SHARD:-4MB}"  # the minimum: spreads a scaled-down file evenly
    performance.client-io-threads on
    client.event-threads 4
    server.event-threads 4
    performance.write-behind-window-size 4MB
    performance.aggregate-size 1MB
    performance.write-behind-trickling-writes off
    performance.flush-behind off
    performance.stat-prefetch off  # no stale sizes
    network.ping-timeout 10        # default 42
)
gl() { in_server 0 gluster --mode=script --glusterd-sock="$(server_dir 0)/glusterd.sock" \
    --log-file="$DIR/cli.log" "$@"; }

start_glusterd() {  # glusterd's paths are fixed, so each gets private bind mounts
    local d=$(server_dir "$1")
    mkdir -p "$d"/{lib,log,run} /var/run/gluster
    in_server "$1" unshare --mount sh -ec "
        mount --bind $d/lib /var/lib/glusterd
        mount --bind $d/log /var/log/glusterfs
        mount --bind $d/run /var/run/gluster
        glusterd -p $d/glusterd.pid --xlator-option management.glusterd-sockfile=$d/glusterd.sock"
}
all_peers() { (($(gl peer status | grep -c 'Peer in Cluster (Connected)') == SERVERS - 1)); }

up() {
    local i bricks=()
    each "$SERVERS" start_glusterd
    for ((i = 0; i < SERVERS; i++)); do
        ((i == 0)) || retry 30 gl peer probe "$(server_addr $i)"
        bricks+=("$(server_addr $i):$(server_dir $i)/brick")
    done
    retry 60 all_peers
    gl volume create ckpt $LAYOUT "${bricks[@]}" force
    gl volume set ckpt "${OPTIONS[@]}"
    gl volume start ckpt
}

mount_client() {
    in_client "$1" glusterfs --volfile-id=ckpt --log-file="$DIR/c$1/log" \
        --volfile-server="$(server_addr 0)" --volfile-server="$(server_addr 1)" "$2"
    # Let one client create the hidden .shard folder, so that the ranks do not race to.
    (($1)) || { dd if=/dev/zero of="$2/first" bs=1M seek=64 count=1 conv=fsync; rm "$2/first"; }
}

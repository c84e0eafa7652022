#!/bin/bash
# A container that has its own address and ports on a shared host (`machine`, which `import --join` writes)
# finds its neighbours' sockets in /proc/net/tcp, so in netstat too. The usual health check of a small image, "is anything listening on
# my port", then passes for a container whose server is not there, if a replica beside it listens on the same port.
# Cause: crates/kernel/src/procfs/network.rs, sockets, and socket/netlink/sock_diag.rs, answer, take all of Stack::list, whatever the
#   caller's tenant. Only the lists of addresses are filtered (interfaces::is_callers).
# Fix: list only the sockets whose `options.tenant` is the caller's.
. "$(dirname "$0")/../../lib/common.sh"
mkdir -p "$W/root/bin" "$W/image"
cp /bin/busybox "$W/root/bin/" && ln -s busybox "$W/root/bin/sh" || unsure "no busybox"
tar -C "$W/root" -cf "$W/image/layer.tar" .
echo "{\"architecture\":\"amd64\",\"os\":\"linux\",\"config\":{},\"rootfs\":{\"type\":\"layers\",\"diff_ids\":[\"sha256:$(sha256sum < "$W/image/layer.tar" | cut -c1-64)\"]}}" > "$W/image/config.json"
echo '[{"Config":"config.json","RepoTags":["small:1"],"Layers":["layer.tar"]}]' > "$W/image/manifest.json"
tar -C "$W/image" -cf image.tar manifest.json config.json layer.tar
scenario() {
    cat > s.yaml <<P
general: { stop_time: 10s }
hosts:
  h:
    image: image.tar
    processes:
      - { path: /bin/busybox, args: nc -l -p $1, container: { name: a }, expected_final_state: running }
      - path: /bin/sh
        args: [-c, 'busybox netstat -ltn | busybox grep -q :8080 && echo listed; busybox nc 127.0.0.1 8080 </dev/null || echo refused']
        start_time: 1s
        container: { name: b, machine: { image: image.tar, address: 11.0.0.9 } }
P
    t run s.yaml --out "$W/run$1" || unsure "$(said 4)"
    seen=$(cat "$W/run$1"/hosts/h/sh.*.stdout | xargs)
}
scenario 9090
[ "$seen" = refused ] || unsure "the control, whose neighbour has another port: $seen"
scenario 8080
[ "$seen" = refused ] || bug "in a container that listens on nothing, port 8080 is: $seen"
gone "a container lists only its own sockets"

# Sourced after common.sh, by scripts that import a Compose file.

# image NAME [PATH...]: writes NAME.tar, an image with a static BusyBox and those empty files.
image() {
    local name=$1 parts=$work/image-$1 path
    shift
    mkdir -p "$parts/root/bin" && cp "$(command -v busybox)" "$parts/root/bin" || unsure "no BusyBox"
    ln -s busybox "$parts/root/bin/sh"
    for path; do install -D /dev/null "$parts/root/$path"; done
    tar -cf "$parts/layer.tar" -C "$parts/root" .
    printf '{"architecture": "amd64", "os": "linux", "rootfs": {"type": "layers", "diff_ids": ["sha256:%s"]}}' \
        "$(sha256sum < "$parts/layer.tar" | cut -c1-64)" > "$parts/config.json"
    echo "[{\"Config\": \"config.json\", \"RepoTags\": [\"$name:latest\"], \"Layers\": [\"layer.tar\"]}]" > "$parts/manifest.json"
    tar -cf "$name.tar" -C "$parts" layer.tar config.json manifest.json
    images+=(--image "$name.tar")
}
images=()

# compose NAME < Compose file. Imports it with those images, and simulates it.
compose() {
    cat > compose.yaml
    said=$("$tidelock" import compose.yaml --pull never "${images[@]}" --out "$1.imported" 2>&1) || unsure "no import"
    simulate "$1" < "$1.imported"
}

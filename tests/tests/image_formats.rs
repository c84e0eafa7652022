//! Images as unusual tools write them, and damaged ones.

use std::fs;
use std::process::Command;

use serde_json::{Value, json};
use tidelock_tests::images::{Layer, save};
use tidelock_tests::{Bench, Ended, execute};

/// Runs `cat` on `paths`, in the image at `image`.
fn cat(bench: &Bench, paths: &str) -> Ended {
    let host = format!("{{ image: image, processes: [{{ path: /bin/cat, args: {paths} }}] }}");
    bench.run(&format!("general: {{ stop_time: 1s }}\nhosts: {{ a: {host} }}"), "run", "")
}

fn output_of_cat(bench: &Bench, paths: &str) -> String {
    cat(bench, paths).expect(0);
    bench.output("run", "a", "stdout")
}

fn with_layers(layers: &[Vec<u8>]) -> Bench {
    let bench = Bench::default();
    bench.write("image", save("a:1", &[&[Layer::base().finish()], layers].concat(), json!({})));
    bench
}

fn shell(bench: &Bench, script: &str) {
    execute(Command::new("sh").args(["-ec", script]).current_dir(bench.path(""))).expect(0);
}

fn with_text(text: &str) -> Vec<u8> {
    Layer::default().file("file", 0o644, 0, text).finish()
}

#[test]
fn a_layer_may_end_with_its_last_file_but_no_sooner() {
    let cut_to = |bytes: usize| with_layers(&[with_text("hello")[..bytes].into()]);
    assert_eq!(output_of_cat(&cut_to(512 + 5), "/file"), "hello");
    cat(&cut_to(512 + 4), "/file").expect(2).says("cut short");
}

#[test]
fn whiteouts_in_a_replaced_folder_touch_nothing() {
    let (mut lower, mut upper) = (Layer::default(), Layer::default());
    for folder in ["file", "link", "target"] {
        lower.file(&format!("{folder}/old"), 0o644, 0, "kept");
    }
    upper.file("file", 0o644, 0, "new ").file("file/.wh.old", 0, 0, "");
    upper.link("link", "target").file("link/.wh.old", 0, 0, "");
    let bench = with_layers(&[lower.finish(), upper.finish()]);
    assert_eq!(output_of_cat(&bench, "/file /link/old"), "new kept");
}

#[test]
fn a_changed_byte_of_a_layer_reaches_no_guest() {
    let bench = with_layers(&[with_text("quorum=3")]);
    shell(&bench, "sed -i s/quorum=3/quorum=1/ image");
    cat(&bench, "/file").expect(2).says("the digest differs");
}

#[test]
fn a_sparse_file_in_pax_format_is_refused() {
    let maker = Bench::default();
    shell(&maker, "truncate -s 1M file; echo end >> file; tar cSf layer --format=posix file");
    let bench = with_layers(&[fs::read(maker.path("layer")).unwrap()]);
    cat(&bench, "/file").expect(2).says("sparse file");
}

#[test]
fn zstd_may_begin_with_a_skippable_frame() {
    let bench = with_layers(&[with_text("hello")]);
    shell(&bench, r"{ printf 'P*M\030\0\0\0\0'; zstd -c image; } > packed; mv packed image");
    assert_eq!(output_of_cat(&bench, "/file"), "hello");
}

#[test]
fn the_plainest_variant_of_amd64_is_taken() {
    let bench = Bench::default();
    for level in ["v4", "v3", "v1"] {
        let layers = [&Layer::base().finish()[..], &with_text(level)];
        bench.build_image(&format!("image:{level}"), &layers, &[]);
    }
    let mut index = bench.json("image/index.json");
    for entry in index["manifests"].as_array_mut().unwrap() {
        let level: Value = entry["annotations"].take()["org.opencontainers.image.ref.name"].take();
        entry["platform"] = json!({ "os": "linux", "architecture": "amd64", "variant": level });
    }
    bench.write("image/index.json", index.to_string());
    assert_eq!(output_of_cat(&bench, "/file"), "v1");
}

#[test]
fn a_layer_may_be_a_hard_link_to_another_member() {
    let bench = Bench::default();
    bench.write("base", Layer::base().finish());
    bench.write("one/layer", with_text("hello"));
    bench.write("manifest.json", json!([{ "Layers": ["base", "two/layer"] }]).to_string());
    shell(&bench, "mkdir two; ln one/layer two; tar cf image base one two manifest.json");
    assert_eq!(output_of_cat(&bench, "/file"), "hello");
}

#[test]
fn an_image_counts_that_only_dockers_list_has() {
    let bench = with_layers(&[with_text("hello")]);
    bench.write("index.json", json!({ "manifests": null }).to_string());
    shell(&bench, "tar rf image index.json");
    assert_eq!(output_of_cat(&bench, "/file"), "hello");
}

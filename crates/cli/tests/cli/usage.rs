use crate::support::shardroot;

#[test]
fn completions_cover_the_flags() {
    for shell in ["bash", "zsh", "fish"] {
        let ran = shardroot(["completions", shell]).run().success();
        assert!(ran.stdout.contains("log-format"), "{shell}: {}", ran.stdout);
    }
}

#[test]
fn a_misspelled_command_gets_a_suggestion() {
    shardroot(["completion"]).run().fails_with("completions");
}

#[test]
fn sizes_and_filters_are_taken_as_people_write_them() {
    let dir = tempfile::tempdir().unwrap();
    let flags = "--memory=512m --memory=268435456 --history=0 --history=30M --history=64KiB \
                 --history=30m --history=6h,20GiB \
                 --log=WARN --log=warn,shardroot_store=debug";
    for flag in flags.split(' ') {
        shardroot(["apply", "--create", flag]).dir(&dir).run().success();
    }
}

#[test]
fn a_store_that_cannot_be_opened_is_named() {
    let file = tempfile::NamedTempFile::new().unwrap();
    shardroot(["apply", "--create"]).dir(&file).run().fails_with(file.path().to_str().unwrap());
}

#[test]
fn bad_flags_are_named_and_create_nothing() {
    let parent = tempfile::tempdir().unwrap();
    for (command, cause) in [
        ("apply --create --shards=65537", "--shards"),
        ("apply --create --memory=big", "not a size"),
        ("apply --create --memory=8", "only 8 bytes"),
        ("apply --create --history=3600", "only 3600 bytes"),
        ("apply --create --history=30m,1h", "at most one duration"),
        ("apply --create --log=warning", "give error, warn"),
        ("serve --create --listen=127.0.0.1:0 --fetch-rate=1MiB", "need --cluster"),
        ("apply --create --fsync-delay=1", "not a duration"),
        ("apply --create --in-flight=0", "--in-flight"),
        ("apply --create --partition=1", "--partition"),
        ("bench --create --rate=0", "above 0"),
        ("bench --create --start-at=1", "has passed"),
        ("bench --create --trace=absent.jsonl", "absent.jsonl"),
        ("serve --create --listen=127.0.0.1:0 --tls-ca=ca.pem", "--tls-key"),
        ("cluster up --replicas=2", "1 or 3"),
    ] {
        shardroot(command.split(' ')).dir(parent.path().join("store")).run().fails_with(cause);
    }
    shardroot(["status"]).run().fails_with("--dir");
    assert_eq!(parent.path().read_dir().unwrap().count(), 0);
}

#[test]
fn a_rate_of_moves_that_has_lost_its_unit_is_refused() {
    shardroot(["cluster", "auto", "--move-rate", "32"]).run().fails_with("only 32 bytes");
    shardroot(["cluster", "move", "--move-rate", "32"]).run().fails_with("only 32 bytes");
}

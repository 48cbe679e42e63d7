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

//! Reads the `AWS_*` variables, and names one that cannot be right.

use std::net::IpAddr;

use object_store::ClientConfigKey;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey as Key};
use reqwest::Url;

/// The settings that `variables` give. Only an endpoint on this machine is reached without TLS,
/// unless they allow more.
pub fn read(variables: impl Iterator<Item = (String, String)>) -> Result<AmazonS3Builder, String> {
    let (mut settings, mut endpoints, mut allows_http) =
        (AmazonS3Builder::new(), [None, None], None);
    for (name, value) in variables.filter(|(name, _)| name.starts_with("AWS_")) {
        let Ok(key) = name.to_ascii_lowercase().parse() else { continue };
        let is_quoted = ['"', '\''].iter().any(|&quote| value.starts_with(quote));
        if is_quoted || value != value.trim() || value.contains(char::is_control) {
            return Err(format!("{name} has quotes, blanks or a line break: remove them"));
        }
        match key {
            Key::Endpoint | Key::S3Endpoint => {
                let url =
                    Url::parse(&value).ok().filter(|it| ["http", "https"].contains(&it.scheme()));
                let url =
                    url.ok_or_else(|| format!("{name} must be a URL such as https://HOST"))?;
                endpoints[usize::from(key == Key::S3Endpoint)] = Some((name, url));
            }
            Key::Client(ClientConfigKey::AllowHttp) => {
                let yes = ["true", "1", "on", "yes", "y"];
                allows_http = Some(yes.contains(&&*value.to_ascii_lowercase()));
            }
            _ if name.ends_with("_TIMEOUT") && value.parse::<f64>().is_ok() => {
                return Err(format!("{name} needs a unit, such as {value}s"));
            }
            _ => {}
        }
        settings = settings.with_config(key, value);
    }
    let plain = endpoints.into_iter().flatten().last().filter(|(_, url)| url.scheme() == "http");
    if let Some((name, url)) = &plain
        && !allows_http.unwrap_or_else(|| is_loopback(url))
    {
        return Err(format!(
            "the scheme of {name} has no TLS, so others could read and change the backups: give an \
             https:// endpoint, or set AWS_ALLOW_HTTP=true"
        ));
    }
    Ok(settings.with_allow_http(plain.is_some()))
}

fn is_loopback(url: &Url) -> bool {
    let host = url.host_str().unwrap_or_default();
    let address = host.trim_matches(['[', ']']).parse();
    host == "localhost" || address.is_ok_and(|it: IpAddr| it.to_canonical().is_loopback())
}

#[cfg(test)]
mod tests {
    fn refusal(lines: &str) -> Option<String> {
        let pairs = lines.split(',').map(|it| it.split_once('=').unwrap());
        super::read(pairs.map(|(name, value)| (format!("AWS_{name}"), value.into()))).err()
    }

    #[test]
    fn plain_http_beyond_this_machine_must_be_allowed() {
        for (lines, is_refused) in [
            ("ENDPOINT_URL=http://127.0.0.1:9000", false),
            ("ENDPOINT_URL=http://[::1]:9000", false),
            ("ENDPOINT_URL=http://localhost", false),
            ("ENDPOINT_URL=https://s3.example", false),
            ("ENDPOINT_URL=http://s3.example,ALLOW_HTTP=true", false),
            ("ENDPOINT_URL=http://s3.example", true),
            ("ENDPOINT_URL=HTTP://localhost.example", true),
            ("ENDPOINT_URL=http://127.0.0.1@s3.example", true),
            ("ENDPOINT_URL_S3=http://s3.example,ENDPOINT_URL=http://localhost", true),
            ("ENDPOINT_URL=http://localhost,ALLOW_HTTP=false", true),
        ] {
            assert_eq!(
                refusal(lines).is_some_and(|it| it.contains("no TLS")),
                is_refused,
                "{lines}"
            );
        }
    }

    #[test]
    fn a_bad_setting_is_named_and_its_value_is_not() {
        for line in [
            "ACCESS_KEY_ID=secret\n",
            "SESSION_TOKEN= secret",
            "REGION='secret'",
            "ENDPOINT_URL=secret:9000",
            "TIMEOUT=30",
        ] {
            let why = refusal(line).unwrap();
            assert!(
                why.contains(line.split('=').next().unwrap()) && !why.contains("secret"),
                "{why}"
            );
        }
    }
}

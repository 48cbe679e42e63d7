// A chat room through Shardroot's gateway, on the standard library alone. It posts each line of its
// input exactly once, and prints every message of the room in order, through any failover.
//
//     java Chat.java GATEWAY[,GATEWAY...] WORKSPACE ROOM USER

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.*;
import java.net.*;
import java.net.http.*;
import java.time.*;
import java.util.*;
import java.util.function.BiConsumer;

public class Chat {
    static final HttpClient HTTP = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    static final Duration PATIENCE = Duration.ofSeconds(40);
    static final PrintStream OUT = new PrintStream(System.out, true, UTF_8);
    static String[] gateways;
    static volatile String shown = "";

    /** Saves a commit once. Every try has the same key, so it may go to any gateway. */
    static Map<?, ?> commit(String request) throws InterruptedException {
        var post = HttpRequest.newBuilder().POST(HttpRequest.BodyPublishers.ofString(request)).timeout(PATIENCE)
            .headers("Content-Type", "application/json", "Idempotency-Key", UUID.randomUUID().toString());
        // A key lasts for ten minutes.
        long deadline = System.nanoTime() + Duration.ofMinutes(5).toNanos();
        for (int tries = 0; System.nanoTime() - deadline < 0; tries++, Thread.sleep(200)) {
            try {
                var response = HTTP.send(post.uri(at(tries, "/v1/apply")).build(), HttpResponse.BodyHandlers.ofString());
                var result = Json.parse(response.body());
                if (response.statusCode() == 200 && result.containsKey("root")) return result;
                // Any other answer is unknown, also a load balancer's own.
                boolean isFinal = Arrays.asList("invalid", "conflict", "refused").contains(result.get("error"));
                if (isFinal || response.statusCode() == 403) {
                    throw new IllegalStateException(result.get("error") + ": " + result.get("message"));
                }
            } catch (IOException noAnswer) {
                // That is unknown too.
            }
        }
        throw new IllegalStateException("no gateway could say whether it is saved");
    }

    /** Gives each of a lane's keys, and then each put. Those since the last cursor come again after a break. */
    static void follow(String group, String lane, BiConsumer<String, String> each) throws InterruptedException {
        String path = "/v1/watch?snapshot&group=" + encode(group) + "&lane=" + encode(lane), from = "";
        for (int tries = 0; ; tries++, Thread.sleep(200)) {
            try {
                var feed = (HttpURLConnection) at(tries, path + from).toURL().openConnection();
                // A feed is never silent for long, unless its connection is dead.
                feed.setConnectTimeout((int) PATIENCE.toMillis());
                feed.setReadTimeout((int) PATIENCE.toMillis());
                try (var lines = lines(feed.getResponseCode() == 200 ? feed.getInputStream() : feed.getErrorStream())) {
                    for (String text; (text = lines.readLine()) != null; ) {
                        var line = Json.parse(text);
                        if (line.get("message") instanceof String why && why.startsWith("too_old")) from = "";
                        else if ("invalid".equals(line.get("error"))) throw new IllegalStateException(text);
                        else if (line.get("cursor") instanceof String cursor) from = "&from=" + encode(cursor);
                        else if (line.get("key") instanceof String key) each.accept(key, (String) line.get("value"));
                        else if (line.get("ops") instanceof List<?> ops) {
                            for (var it : ops) {
                                if (it instanceof Map<?, ?> op && op.get("op").equals("put")) {
                                    each.accept((String) op.get("key"), (String) op.get("value"));
                                }
                            }
                        }
                    }
                }
            } catch (IOException broken) {
                // The next gateway goes on from the cursor.
            }
        }
    }

    static URI at(int tries, String path) {
        return URI.create("http://" + gateways[tries % gateways.length] + path);
    }

    static String encode(String parameter) {
        return URLEncoder.encode(parameter, UTF_8);
    }

    static BufferedReader lines(InputStream stream) {
        // An error with no body has no stream.
        return new BufferedReader(new InputStreamReader(stream == null ? InputStream.nullInputStream() : stream, UTF_8));
    }

    /** Appended keys rise, so one that is not higher has been shown. */
    static void show(String key, String text) {
        if (key != null && key.startsWith("m/") && key.compareTo(shown) > 0) {
            OUT.println(text);
            shown = key;
        }
    }

    public static void main(String[] args) throws Exception {
        if (args.length != 4) throw new IllegalArgumentException("give GATEWAY[,GATEWAY...] WORKSPACE ROOM USER");
        gateways = args[0].split(",");
        String workspace = args[1], room = "c/" + args[2], user = args[3], last = "";
        var feed = new Thread(() -> {
            try {
                follow(workspace, room, Chat::show);
            } catch (InterruptedException | RuntimeException error) {
                error.printStackTrace();
                System.exit(1);
            }
        });
        feed.setDaemon(true);
        feed.start();

        var input = lines(System.in);
        for (String text; (text = input.readLine()) != null; ) {
            var saved = commit("""
                {"group": %s, "ops": [{"op": "append", "lane": %s, "prefix": "m/", "value": %s},
                                      {"op": "add", "lane": %s, "key": "posts", "by": 1}]}"""
                .formatted(Json.quote(workspace), Json.quote(room), Json.quote(user + ": " + text), Json.quote("u/" + user)));
            last = (String) ((List<?>) saved.get("appended")).get(0);
        }
        // It ends once its input has, and it has shown its own last message.
        while (shown.compareTo(last) < 0) Thread.sleep(20);
    }
}

/** Java's library has no JSON, so this is enough for a gateway's. In a real service, use your usual one. */
class Json {
    private final String text;
    private int at;

    private Json(String text) {
        this.text = text;
    }

    static Map<?, ?> parse(String text) throws IOException {
        try {
            return (Map<?, ?>) new Json(text).value();
        } catch (RuntimeException cut) {
            throw new IOException("no whole JSON object: " + text, cut);
        }
    }

    static String quote(String text) {
        var out = new StringBuilder("\"");
        for (char it : text.toCharArray()) out.append(it < ' ' || it == '"' || it == '\\' ? "\\u%04x".formatted((int) it) : it);
        return out.append('"').toString();
    }

    /** A number, `true`, `false` and `null` are given as their text. */
    private Object value() {
        if (takes('{')) {
            var fields = new HashMap<Object, Object>();
            for (; !takes('}'); takes(',')) fields.put(value(), takes(':') ? value() : null);
            return fields;
        }
        if (takes('[')) {
            var items = new ArrayList<Object>();
            for (; !takes(']'); takes(',')) items.add(value());
            return items;
        }
        var out = new StringBuilder();
        if (!takes('"')) {
            do out.append(text.charAt(at++));
            while (",]}".indexOf(text.charAt(at)) < 0);
            return out.toString();
        }
        while (!takes('"')) {
            if (!takes('\\')) out.append(text.charAt(at++));
            else if (takes('u')) out.append((char) Integer.parseInt(text.substring(at, at += 4), 16));
            else out.append("\"\\/\b\f\n\r\t".charAt("\"\\/bfnrt".indexOf(text.charAt(at++))));
        }
        return out.toString();
    }

    private boolean takes(char wanted) {
        boolean isNext = text.charAt(at) == wanted;
        if (isNext) at++;
        return isNext;
    }
}

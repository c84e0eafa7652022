import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.math.BigInteger;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/** A server that answers /N with N factorial, and a client that checks the answers. */
public class Factorials {
    static final int PORT = 8080;

    static String factorial(int n) {
        var factors = IntStream.rangeClosed(1, n).parallel().mapToObj(BigInteger::valueOf);
        return factors.reduce(BigInteger.ONE, BigInteger::multiply).toString();
    }

    static void answer(HttpExchange exchange) throws IOException {
        var body = factorial(Integer.parseInt(exchange.getRequestURI().getPath().substring(1)));
        exchange.sendResponseHeaders(200, body.length());
        try (var out = exchange.getResponseBody()) {
            out.write(body.getBytes());
        }
    }

    static void serve() throws IOException {
        var server = HttpServer.create(new InetSocketAddress(PORT), 128);
        server.createContext("/", Factorials::answer);
        server.setExecutor(Executors.newFixedThreadPool(4));
        server.start();
    }

    static CompletableFuture<Boolean> check(HttpClient client, String host, int n) {
        var request = HttpRequest.newBuilder(URI.create("http://" + host + ":" + PORT + "/" + n));
        return client.sendAsync(request.build(), BodyHandlers.ofString())
                .thenApply(response -> response.body().equals(factorial(n)));
    }

    static void ask(String host) {
        var client = HttpClient.newHttpClient();
        var checks = IntStream.rangeClosed(1, 40).mapToObj(n -> check(client, host, 100 * n)).toList();
        System.gc();
        System.out.println(checks.stream().filter(CompletableFuture::join).count() + " factorials are right");
    }

    public static void main(String[] arguments) throws IOException {
        if (arguments[0].equals("serve")) serve();
        else ask(arguments[1]);
    }
}

// Fail MODE...: a thread fails in each of those ways, and the program goes on.
import java.io.IOException;
import java.net.Socket;

public class Fail {
    static void work(String mode) {
        try {
            switch (mode) {
                case "assert": assert false : "two leaders";
                case "state": throw new IllegalStateException("stale term");
                case "caught": "".charAt(1);
                default: new Socket("127.0.0.1", 9);
            }
        } catch (IOException error) {
            throw new RuntimeException("no peer", error);
        } catch (IndexOutOfBoundsException error) {
            java.util.logging.Logger.getGlobal().log(java.util.logging.Level.WARNING, "oops", error);
        }
    }

    public static void main(String[] arguments) {
        for (String mode : arguments) new Thread(() -> work(mode)).start();
    }
}

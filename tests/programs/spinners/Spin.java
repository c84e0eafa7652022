import java.util.Timer;
import java.util.TimerTask;

/** Counts until another thread says stop, after so many milliseconds. */
public class Spin extends TimerTask {
    static volatile boolean done;

    public void run() {
        done = true;
    }

    public static void main(String[] arguments) {
        new Timer(true).schedule(new Spin(), Long.parseLong(arguments[0]));
        long turns = 0;
        while (!done) turns++;
        System.out.println("done");
        System.err.println(turns);
    }
}

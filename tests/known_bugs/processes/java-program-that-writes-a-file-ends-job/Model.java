import java.io.FileOutputStream;
import java.nio.file.*;

public class Model {
  static native void start();
  static native void barrier();
  static native void end();

  public static void main(String[] arguments) throws Exception {
    System.loadLibrary("binding");
    start();
    try (var out = arguments.length > 0 ? new FileOutputStream("result") : Files.newOutputStream(Path.of("result"))) {
      out.write('x');
    }
    for (int step = 0; step < 100; ++step) {
      barrier();
      Thread.sleep(100);
    }
    end();
  }
}

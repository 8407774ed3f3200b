package io.crosswind.testbed.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.w3c.dom.Document;
import org.xml.sax.SAXException;
import picocli.CommandLine;

class PlotCommandTest {
  @Test
  void drawsOneDotForEachValueAndEachLegendEntry(@TempDir Path directory)
      throws IOException, ParserConfigurationException, SAXException {
    var table = new ChartTable();
    table.putValue("a<b", "p50", 0.5);
    table.putValue("a<b", "p99", 20);
    table.putValue("c", "p99", 3);
    Path csvFile = directory.resolve("values.csv");
    Path svgFile = directory.resolve("values.svg");
    table.writeFile(csvFile);

    assertThat(
            new CommandLine(new PlotCommand()).execute("--output=" + svgFile, csvFile.toString()))
        .isZero();
    Document svg =
        DocumentBuilderFactory.newInstance().newDocumentBuilder().parse(svgFile.toFile());
    assertThat(svg.getElementsByTagName("circle").getLength()).isEqualTo(5);
    assertThat(svg.getDocumentElement().getTextContent()).contains("a<b", "p99", "0.5", "20");
  }
}
